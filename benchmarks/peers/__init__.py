"""What a user would pick instead of Unbroken, set up as well as we know how, for any job file."""
