#include "fuzz/input.h"

#include <algorithm>
#include <array>

namespace exnode::fuzz {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr int kMaxDepth = 4;

}  // namespace

uint64_t Input::draw_number(uint64_t limit) {
  uint64_t number = 0;
  for (uint64_t range = limit - 1; range > 0 && !bytes_.empty(); range >>= 8) {
    number = number << 8 | static_cast<uint8_t>(bytes_.front());
    bytes_.remove_prefix(1);
  }
  return number % limit;
}

uint64_t Input::draw_edge_number() {
  switch (draw_number(4)) {
    case 0:
      return draw_number(5);
    case 1:
      return draw_number(65536);
    case 2:
      return draw_number(UINT64_MAX);
    default:
      const uint64_t power = draw_element(std::array{0UL, 1UL << 12, 1UL << 31, 1UL << 32,
                                                     1UL << 48, 7UL << 48, 1UL << 62, 1UL << 63});
      return power + draw_number(4) - 2;
  }
}

std::string_view Input::draw_bytes(size_t max_size) {
  const size_t size = draw_number(max_size + 1);
  const std::string_view bytes = bytes_.substr(0, size);
  bytes_.remove_prefix(bytes.size());
  return bytes;
}

void Input::corrupt_bytes(std::string& bytes) {
  if (bytes.empty()) return;
  // Headers start at multiples of the block size.
  const auto draw_offset = [&] {
    const size_t offset = draw_number(bytes.size());
    return draw_number(2) == 0 ? offset : (offset / 4096 * 4096 + offset % 96) % bytes.size();
  };
  const size_t offset = draw_offset();
  const uint64_t choice = draw_number(8);
  if (choice < 3) {
    bytes[offset] ^= static_cast<char>(1 << draw_number(8));
  } else if (choice < 7) {
    const std::string patch(choice < 5 ? draw_bytes(16) : bytes.substr(draw_offset(), 4096));
    bytes.replace(offset, patch.size(), patch);
  } else {
    bytes.resize(offset);
  }
}

void MessageGenerator::learn_message(const Message& message) {
  messages_[message.GetTypeName()].push_back(message.SerializeAsString());
  const auto& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
      learn_message(field->is_repeated() ? reflection.GetRepeatedMessage(message, field, 0)
                                         : reflection.GetMessage(message, field));
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT64 && !field->is_repeated()) {
      const uint64_t number = reflection.GetUInt64(message, field);
      if (std::ranges::count(numbers_, number) == 0) numbers_.push_back(number);
    }
  }
}

void MessageGenerator::fill_message(Message& message, int depth) {
  const auto* descriptor = message.GetDescriptor();
  if (depth > kMaxDepth || descriptor->field_count() == 0) return;
  const std::vector<std::string>& examples = messages_[message.GetTypeName()];
  if (examples.empty() || input_.draw_number(4) == 3) {
    for (int index = 0; index < descriptor->field_count(); ++index) {
      if (input_.draw_number(4) != 0) change_field(message, descriptor->field(index), depth);
    }
    return;
  }
  if (message.ByteSizeLong() == 0) message.ParseFromString(input_.draw_element(examples));
  for (uint64_t count = input_.draw_number(3); count > 0; --count) {
    const auto index = static_cast<int>(input_.draw_number(descriptor->field_count()));
    change_field(message, descriptor->field(index), depth);
  }
}

void MessageGenerator::change_field(Message& message, const FieldDescriptor* field, int depth) {
  const auto& reflection = *message.GetReflection();
  const bool is_repeated = field->is_repeated();
  if (is_repeated && input_.draw_number(2) == 0 && reflection.FieldSize(message, field) > 0) {
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE && input_.draw_number(4) != 0) {
      return fill_message(*reflection.MutableRepeatedMessage(&message, field, 0), depth + 1);
    }
    reflection.ClearField(&message, field);
  }
  const auto store = [&](auto add, auto set, auto value) {
    (reflection.*(is_repeated ? add : set))(&message, field, value);
  };
  using google::protobuf::Reflection;
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return store(&Reflection::AddInt32, &Reflection::SetInt32, input_.draw_edge_number());
    case FieldDescriptor::CPPTYPE_UINT32:
      return store(&Reflection::AddUInt32, &Reflection::SetUInt32, input_.draw_edge_number());
    case FieldDescriptor::CPPTYPE_INT64:
      return store(&Reflection::AddInt64, &Reflection::SetInt64, draw_integer());
    case FieldDescriptor::CPPTYPE_UINT64:
      return store(&Reflection::AddUInt64, &Reflection::SetUInt64, draw_integer());
    case FieldDescriptor::CPPTYPE_BOOL:
      return store(&Reflection::AddBool, &Reflection::SetBool, input_.draw_number(2) == 1);
    case FieldDescriptor::CPPTYPE_ENUM:
      return store(&Reflection::AddEnumValue, &Reflection::SetEnumValue, input_.draw_number(10));
    case FieldDescriptor::CPPTYPE_STRING:
      return store(&Reflection::AddString, &Reflection::SetString, draw_string());
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return fill_message(is_repeated ? *reflection.AddMessage(&message, field)
                                      : *reflection.MutableMessage(&message, field),
                          depth + 1);
    default:
      return;
  }
}

uint64_t MessageGenerator::draw_integer() {
  return input_.draw_number(3) == 2 ? input_.draw_edge_number() : input_.draw_element(numbers_);
}

std::string MessageGenerator::draw_string() {
  static const std::array<std::string, 10> kStrings{"file",
                                                    "directory",
                                                    "new",
                                                    "..",
                                                    "ssd",
                                                    "user.a",
                                                    "system.posix_acl_access",
                                                    "system.posix_acl_default",
                                                    "localhost:1",
                                                    std::string(5000, 'x')};
  if (input_.draw_number(4) == 3) return std::string(input_.draw_bytes(48));
  return input_.draw_element(kStrings);
}

}  // namespace exnode::fuzz
