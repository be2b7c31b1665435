"""The torch.distributed backend. backend.py is its entry point, and the rest makes Gloo safe to abandon in a fault."""
