add_subdirectory(simulated)
