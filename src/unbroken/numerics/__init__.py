"""The arithmetic of training, with results that do not depend on the layout. Start with step.py and reference.py."""
