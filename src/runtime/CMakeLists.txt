find_package(Threads REQUIRED)

skylease_add_library(runtime
  skylease_deployment skylease_history skylease_terminal_host Threads::Threads)
