from unbroken.cli.main import main

main()
