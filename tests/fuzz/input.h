#pragma once

#include <google/protobuf/message.h>

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace exnode::fuzz {

/// Turns a fuzzer's bytes into choices. An exhausted input yields zeros.
class Input {
 public:
  explicit Input(std::string_view bytes) : bytes_(bytes) {}

  bool is_empty() const { return bytes_.empty(); }
  /// Returns a number below `limit`, and consumes as many bytes as that takes.
  uint64_t draw_number(uint64_t limit);
  /// Prefers small numbers and the limits of integer types.
  uint64_t draw_edge_number();
  std::string_view draw_bytes(size_t max_size);
  template <typename Container>
  const auto& draw_element(const Container& container) {
    return container[draw_number(std::size(container))];
  }

  /// Flips, overwrites, copies or cuts off some of `bytes`.
  void corrupt_bytes(std::string& bytes);

 private:
  std::string_view bytes_;
};

/// Fills protobuf messages from an Input, mostly with values that it has seen in other messages.
class MessageGenerator {
 public:
  explicit MessageGenerator(Input& input) : input_(input) {}

  /// Remembers `message`, its submessages and their large numbers, such as IDs.
  void learn_message(const google::protobuf::Message& message);
  /// Starts from a remembered message of the same type or from an empty one, and changes fields.
  void fill_message(google::protobuf::Message& message, int depth = 0);

 private:
  void change_field(google::protobuf::Message& message,
                    const google::protobuf::FieldDescriptor* field, int depth);
  uint64_t draw_integer();
  std::string draw_string();

  Input& input_;
  std::vector<uint64_t> numbers_{1};
  std::map<std::string, std::vector<std::string>> messages_;  ///< Serialized, by type name.
};

}  // namespace exnode::fuzz
