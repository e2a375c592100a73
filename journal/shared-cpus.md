# Shared CPUs in the simulator

## Problem

Each simulated thread had its own core, so one node's work never delayed another's, and the simulator missed the loops of overload.
