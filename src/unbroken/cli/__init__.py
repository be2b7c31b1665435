"""The `unbroken` command: flags and terminal output. The work itself is done by the packages below."""
