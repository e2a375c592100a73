skylease_add_library(terminal_host
  skylease_customer skylease_rpc skylease_storage skylease_terminal skylease_world fmt::fmt)
