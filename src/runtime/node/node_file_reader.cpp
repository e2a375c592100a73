#include "runtime/node/node_file_reader.hpp"

namespace skylease::runtime {

void NodeFileReader::add_chunk(const wire::NodeFilesChunk& chunk) {
  received_bytes_ += chunk.data();
  if (chunk.is_last() && !copy_.emplace().ParseFromString(std::exchange(received_bytes_, {})))
    throw std::runtime_error("the launcher sent an invalid NodeFiles message");
}

Network NodeFileReader::read_network() const {
  return copy_ ? parse_node_network(copy_->network(), address_) : directory_.read_network(address_);
}

wire::ClusterConfig NodeFileReader::read_config() const {
  return copy_ ? copy_->config() : directory_.read_config();
}

wire::Credential NodeFileReader::read_credential() const {
  return copy_ ? copy_->credential() : directory_.read_credential(address_);
}

}  // namespace skylease::runtime
