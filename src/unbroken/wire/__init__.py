"""Messages, tensor frames and sockets."""
