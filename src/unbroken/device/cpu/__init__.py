"""The CPU. device.py implements the `Device` interface with the other files here."""
