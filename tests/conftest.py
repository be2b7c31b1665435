"""Tests that train in their own process use one thread, as workers do. More threads would compete for the cores."""

import torch

torch.set_num_threads(1)
