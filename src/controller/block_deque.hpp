#pragma once

#include <boost/container/deque.hpp>
#include <boost/container/options.hpp>

namespace skylease::controller {

/// `std::deque` allocates 512 bytes at a time, which is a few users.
template <typename Value>
using BlockDeque =
    boost::container::deque<Value, void,
                            boost::container::deque_options_t<boost::container::block_size<256>>>;

}  // namespace skylease::controller
