#include "io/json/plain_read.h"

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/container/inlined_vector.h"
#include "absl/strings/escaping.h"
#include "io/json/ambiguities.h"

namespace genpin {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;
using Field = google::protobuf::FieldDescriptor;

template <typename Number>
bool ParseWhole(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

// Takes the events of Boost.JSON's parser, which stops at the first that returns false.
// NOLINTBEGIN(readability-identifier-naming)
class Filler {
 public:
  using Error = boost::system::error_code;
  using Text = boost::json::string_view;

  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;

  Filler(Message& root, UnknownFields unknown) : root_(root), unknown_(unknown) {}

  bool done() const { return done_; }

  bool on_object_begin(Error&) {
    if (Skips(1)) return true;
    if (at_.message == nullptr) return Enter(root_);
    const Field* field = at_.field;
    if (field->is_map()) return !std::exchange(at_.inside, true);
    if (Expected() != Field::CPPTYPE_MESSAGE) return false;
    return Enter(at_.inside ? *at_.of->AddMessage(at_.message, field)
                            : *at_.of->MutableMessage(at_.message, field));
  }

  bool on_object_end(size_t, Error&) {
    if (Skips(-1)) return true;
    if (at_.is_entry) Leave();
    if (!std::exchange(at_.inside, false)) Leave();
    return true;
  }

  bool on_key(Text text, size_t, Error&) {
    const std::string_view key = Whole(text);
    if (skipped_depth_) return true;
    if (at_.is_entry) Leave();
    if (at_.inside) return BeginEntry(key);
    const Descriptor& type = *at_.message->GetDescriptor();
    for (int i = 0; i < std::min(type.field_count(), 64); ++i) {
      at_.field = type.field(i);
      if (key != at_.field->name() && key != at_.field->json_name()) continue;
      const uint64_t bit = uint64_t{1} << i;
      return (std::exchange(at_.seen, at_.seen | bit) & bit) == 0;
    }
    skipped_depth_ = 0;
    // Protobuf takes a key in brackets for an extension.
    return unknown_ == UnknownFields::kIgnore && type.field_count() <= 64 && !key.starts_with('[');
  }

  bool on_array_begin(Error&) {
    if (Skips(1)) return true;
    return at_.field != nullptr && at_.field->is_repeated() && !at_.field->is_map() &&
           !std::exchange(at_.inside, true);
  }
  bool on_array_end(size_t size, Error&) {
    if (Skips(-1)) return true;
    return std::exchange(at_.inside, false) && (size > 0 || !IsAnyOf(*at_.field));
  }

  bool on_string(Text end, size_t, Error&) {
    const std::string_view text = Whole(end);
    if (Skips(0)) return true;
    if (Expected() == Field::CPPTYPE_STRING) {
      if (at_.field->type() == Field::TYPE_BYTES) return !IsUnencodedKey(*at_.field, text) && PutBytes(text);
      return Put<std::string>(&Reflection::SetString, &Reflection::AddString, std::string(text));
    }
    if (int64_t number = 0; ParseWhole(text, number))
      return (number != 0 || text == "0") && PutInteger(number);
    uint64_t large = 0;
    return ParseWhole(text, large) && PutInteger(large);
  }
  bool on_int64(int64_t number, Text text, Error&) {
    return Skips(0) || PutInteger(number) || (PutReal(text) && !IsLongBound(*at_.field, number));
  }
  bool on_uint64(uint64_t number, Text text, Error&) {
    return Skips(0) || PutInteger(number) || PutReal(text);
  }
  bool on_double(double /*imprecise*/, Text text, Error&) {
    double number = 0;
    return Skips(0) ? ParseWhole(text, number) : PutReal(text);
  }
  bool on_bool(bool value, Error&) {
    if (Skips(0)) return true;
    return Expected() == Field::CPPTYPE_BOOL && Put(&Reflection::SetBool, &Reflection::AddBool, value);
  }
  bool on_null(Error&) {
    if (Skips(0)) return true;
    return at_.field != nullptr && !at_.inside && !at_.is_entry && !IsAnyOf(*at_.field);
  }

  static bool on_document_begin(Error&) { return true; }
  bool on_document_end(Error&) { return done_ = true; }
  bool on_key_part(Text text, size_t, Error&) { return AddPart(text); }
  bool on_string_part(Text text, size_t, Error&) { return AddPart(text); }
  static bool on_number_part(Text, Error&) { return false; }
  static bool on_comment_part(Text, Error&) { return false; }
  static bool on_comment(Text, Error&) { return false; }

 private:
  struct Place {
    Message* message = nullptr;
    const Reflection* of = nullptr;
    const Field* field = nullptr;  // whose value comes next
    uint64_t seen = 0;             // a bit for each field
    bool inside = false;           // that field's list or map
    bool is_entry = false;         // of a map
  };

  // Text with escapes comes in parts.
  bool AddPart(std::string_view part) {
    if (!std::exchange(has_parts_, true)) parts_.clear();
    parts_ += part;
    return true;
  }

  std::string_view Whole(std::string_view end) {
    if (!std::exchange(has_parts_, false)) return end;
    return parts_ += end;
  }

  // Whether an event that changes the nesting by so much belongs to an unknown field's value.
  bool Skips(int nesting) {
    if (!skipped_depth_) return false;
    *skipped_depth_ += nesting;
    if (*skipped_depth_ == 0) skipped_depth_.reset();
    return true;
  }

  bool Enter(Message& message) {
    outer_.push_back(std::exchange(at_, {&message, message.GetReflection()}));
    return message.GetDescriptor()->well_known_type() == Descriptor::WELLKNOWNTYPE_UNSPECIFIED &&
           message.GetDescriptor()->real_oneof_decl_count() == 0;
  }

  void Leave() {
    at_ = outer_.back();
    outer_.pop_back();
  }

  bool BeginEntry(std::string_view key) {
    const Descriptor& type = *at_.field->message_type();
    if (type.map_key()->type() != Field::TYPE_STRING || !map_keys_.emplace(key).second) return false;
    Enter(*at_.of->AddMessage(at_.message, at_.field));
    at_.of->SetString(at_.message, type.map_key(), std::string(key));
    at_.field = type.map_value();
    at_.is_entry = true;
    return true;
  }

  // The type of the single value that may stand here, or 0.
  int Expected() const {
    const Field* field = at_.field;
    if (field == nullptr || field->is_repeated() != at_.inside) return 0;
    return field->cpp_type();
  }

  template <typename Value>
  using Setter = void (Reflection::*)(Message*, const Field*, Value) const;

  template <typename Value>
  bool Put(Setter<Value> set, Setter<Value> add, std::type_identity_t<Value> value) {
    (at_.of->*(at_.inside ? add : set))(at_.message, at_.field, std::move(value));
    return true;
  }

  bool PutInteger(auto number) {
    const auto put = [&]<typename Value>(Setter<Value> set, Setter<Value> add) {
      return std::in_range<Value>(number) && Put(set, add, static_cast<Value>(number));
    };
    switch (Expected()) {
      case Field::CPPTYPE_INT64:
        return put(&Reflection::SetInt64, &Reflection::AddInt64);
      case Field::CPPTYPE_UINT64:
        return put(&Reflection::SetUInt64, &Reflection::AddUInt64);
      case Field::CPPTYPE_INT32:
        return put(&Reflection::SetInt32, &Reflection::AddInt32);
      case Field::CPPTYPE_UINT32:
        return put(&Reflection::SetUInt32, &Reflection::AddUInt32);
      default:
        return false;
    }
  }

  // Abseil also takes spaces, and dots for padding.
  bool PutBytes(std::string_view text) {
    std::string bytes;
    return absl::Base64Unescape(text, &bytes) && text.size() == (bytes.size() + 2) / 3 * 4 &&
           text.size() - (text.find_last_not_of('=') + 1) == (3 - (bytes.size() % 3)) % 3 &&
           Put<std::string>(&Reflection::SetString, &Reflection::AddString, std::move(bytes));
  }

  // Protobuf reads a float through a double too.
  bool PutReal(std::string_view text) {
    double number = 0;
    if (!ParseWhole(text, number)) return false;
    if (Expected() == Field::CPPTYPE_DOUBLE)
      return Put(&Reflection::SetDouble, &Reflection::AddDouble, number);
    return Expected() == Field::CPPTYPE_FLOAT && std::abs(number) <= std::numeric_limits<float>::max() &&
           Put(&Reflection::SetFloat, &Reflection::AddFloat, static_cast<float>(number));
  }

  Message& root_;
  const UnknownFields unknown_;
  Place at_;
  absl::InlinedVector<Place, 4> outer_;
  absl::flat_hash_set<std::string> map_keys_;
  std::optional<int> skipped_depth_;  // within an unknown field's value
  std::string parts_;
  bool has_parts_ = false;
  bool done_ = false;
};
// NOLINTEND(readability-identifier-naming)

}  // namespace

bool ReadPlainJson(std::string_view json, UnknownFields unknown, google::protobuf::Message& message) {
  boost::json::basic_parser<Filler> parser(boost::json::parse_options(), message, unknown);
  boost::system::error_code error;
  return parser.write_some(/*more=*/false, json.data(), json.size(), error) == json.size() && !error &&
         parser.handler().done();
}

}  // namespace genpin
