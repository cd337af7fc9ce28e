add_executable(model_disk model_disk.cc)
