#include "runtime/service/operation_lease.hpp"

#include <gtest/gtest.h>

#include "core/errors.hpp"
#include "support/temporary_directory.hpp"

namespace skylease::runtime {
namespace {

class OperationLeaseTest : public ::testing::Test {
 protected:
  TemporaryDirectory directory_;
  asio::io_context io_;
  OperationLease lease_{io_, directory_.get_path(), 1ms};
};

TEST_F(OperationLeaseTest, ExcludesLocalAndOtherRemoteOperations) {
  lease_.acquire("first");
  EXPECT_THROW(lock_operations(directory_.get_path()), InputError);
  EXPECT_THROW(lease_.acquire("second"), InputError);
  EXPECT_THROW(lease_.renew("second"), std::runtime_error);
  lease_.release("second");
  EXPECT_NO_THROW(lease_.renew("first"));

  lease_.release("first");
  const FileDescriptor lock = lock_operations(directory_.get_path());
  EXPECT_THROW(lease_.acquire("second"), InputError);
}

TEST_F(OperationLeaseTest, RejectsRequestsAfterExpiry) {
  lease_.acquire("first");
  io_.run();
  EXPECT_THROW(lease_.renew("first"), std::runtime_error);
  EXPECT_NO_THROW(lease_.acquire("second"));
}

}  // namespace
}  // namespace skylease::runtime
