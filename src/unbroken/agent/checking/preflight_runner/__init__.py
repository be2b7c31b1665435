"""Runs the checks of the preflight package in short-lived processes, which isolate the user's code.

runner             `preflight` profiles a job; `open_profiled` loads it in a worker and checks that it is unchanged
layer_checks       makes all checks of the layers, unless passed_checks has an earlier host's verdict
layer_probes       surveys the layers in order, and probes them side by side
lanes              lets several processes take turns in that survey
plain_loop_check   compares the layers run in isolation with a plain PyTorch loop
host_hashes        hashes the kernels' results and samples of the data set
estimate           profiles a large model for `unbroken plan`, with few checks
footprint          predicts the memory of a worker without layers
data_check         compares this host's data with the run's pins, reading with batch_reader
recorded_inputs    compares its learning rates and batches with the history's
loaded_job         loads a job, and notes what it reads meanwhile
same_data          checks that a worker has loaded the data that its host started with
code_pages         records which library code the layers run, so that workers can map it in advance
side_by_side       shares the cores and the memory among several subprocesses
subprocesses       runs a generator in a forked process, with a timeout
"""
