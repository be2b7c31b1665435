"""Helpers that the tests share: running commands, real servers, injecting faults, and a plain PyTorch loop."""
