"""The Hugging Face adapter. Users import it as `unbroken.huggingface`.

Start at model.py. shell.py explains how one layer runs its part of the model's own `forward`.
"""
