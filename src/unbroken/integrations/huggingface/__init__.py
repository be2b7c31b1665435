"""The Hugging Face adapter. Users import it as `unbroken.huggingface`."""
