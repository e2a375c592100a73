"""Runs a function in forked processes, which share the tables without copying them."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

worker_function = None


def set_worker_function(function):
    global worker_function
    worker_function = function


def call_worker_function(argument):
    return worker_function(argument)


def map_in_processes(function, arguments, job_count):
    """Returns the results in order. Only `arguments` and the results are pickled."""
    if job_count == 1:
        return list(map(function, arguments))
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(job_count, context, set_worker_function, (function,)) as executor:
        return list(executor.map(call_worker_function, arguments))
