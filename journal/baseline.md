# Baseline
