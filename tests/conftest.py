"""Tests that train in their own process use one thread, as workers do. More would only wait for each other."""

import torch

torch.set_num_threads(1)
