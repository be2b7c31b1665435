"""What a run keeps in its store: saves, history and identity."""
