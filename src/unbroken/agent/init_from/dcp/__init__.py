"""`--init-from` with a folder of torch.distributed.checkpoint (DCP) in the place of a parent.

folder      recognises such a folder and its step. The agent does that, so it must not import PyTorch.
reader      reads single entries, and runs no code from the folder
crashed_saves tells a folder that has files of two saves
matching    matches its entries with the job's model, and refuses what does not fit
importing   writes the run's first checkpoint, one layer at a time
"""
