"""The peers: trainers that a user might pick instead of Unbroken, tuned as well as we know how, for any job file."""
