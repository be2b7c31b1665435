"""Everything that depends on the kind of processor. Start with interface.py.

This file imports nothing, since the command line reads arithmetic.py before PyTorch is loaded.
"""
