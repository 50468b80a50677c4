#pragma once

#include <filesystem>
#include <functional>
#include <string>

/// Files that outlast a power cut. All of these throw std::system_error. On a thread that uses a
/// history::Syncer, a stop may cut their waiting short.
namespace ranpool::live {

/// Makes the names in a folder last. A file's own sync says nothing of its name.
void sync_folder(const std::filesystem::path& folder);

/// For a writer without a name. Hosts that share a folder may have the same process ids.
std::string unique_writer();

/// A reader or a power cut finds the old text or the new, and once it has returned only the new. The draft is
/// FILE.WRITER, so those who may write one file at the same time each give a name of their own.
void replace_file(const std::filesystem::path& file, std::string_view text,
                  std::string_view writer = "draft");
/// The same for a text that depends on the draft, which exists and is empty when `text_for` is called.
void replace_file(const std::filesystem::path& file,
                  const std::function<std::string(const std::filesystem::path& draft)>& text_for,
                  std::string_view writer = "draft");

}  // namespace ranpool::live
